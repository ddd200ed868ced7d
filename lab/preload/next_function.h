// Access to the definition that an interposed function hides.
#pragma once

#include <dlfcn.h>

// Calls the next definition of `name`, normally libc's. The lookup happens once per call site.
#define CALL_NEXT(name, ...)                                                                   \
  [] {                                                                                         \
    static const auto function = reinterpret_cast<decltype(&::name)>(dlsym(RTLD_NEXT, #name)); \
    return function;                                                                           \
  }()(__VA_ARGS__)
