add_module_group(roles protocol publisher ingest relay subscriber operator)
