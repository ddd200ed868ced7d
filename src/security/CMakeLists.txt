add_module(security feedrelay_wire OpenSSL::SSL)
