find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
add_module(lab_check feedrelay_lab_link feedrelay_archive CLI11::CLI11 nlohmann_json::nlohmann_json)
