// libsrt and librist are not instrumented, so ThreadSanitizer does not see the atomics that order their accesses.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __tsan_default_suppressions() { return "race:librist.so\nrace:libsrt.so\ndeadlock:libsrt.so\n"; }
