add_module(security feedrelay_wire OpenSSL::SSL)
set_property(SOURCE software_version.cpp PROPERTY COMPILE_DEFINITIONS FEEDRELAY_VERSION="${PROJECT_VERSION}")
