// libsrt and librist are not instrumented, so ThreadSanitizer does not see the atomics that order their accesses.
// librist's calls are not even recorded: each of its packets would be a race, whose suppression stalls every thread.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __tsan_default_suppressions() {
  return "called_from_lib:librist.so\nrace:librist.so\nrace:libsrt.so\ndeadlock:libsrt.so\n";
}
