find_package(tomlplusplus REQUIRED)
add_module(admin feedrelay_admission tomlplusplus::tomlplusplus)
