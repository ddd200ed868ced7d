add_module(wire feedrelay_base OpenSSL::Crypto)
