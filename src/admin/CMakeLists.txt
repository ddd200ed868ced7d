find_package(tomlplusplus REQUIRED)
add_module(admin feedrelay_routing tomlplusplus::tomlplusplus)
