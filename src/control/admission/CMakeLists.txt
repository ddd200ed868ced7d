add_module_group(admission protocol directory edge client)
