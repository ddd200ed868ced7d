add_module_group(roles protocol publisher ingest relay subscriber srt_server operator)
