find_package(tomlplusplus REQUIRED)
add_module(admin feedrelay_storage feedrelay_platform tomlplusplus::tomlplusplus)
