# A reload at the descriptor limit aborted `subscribe`

**Found by** a model-run tester. It added 80 feeds under a hard limit of 256 descriptors.

**Cause.** `EventLoop` asserted that `epoll_create1` and `eventfd` had succeeded. The sockets of new feeds were opened
only after the reload was committed.

**Fix.** Constructors that lack a descriptor throw `std::system_error`, as `std::thread` does. A site opens the
descriptors of all new feeds before it changes anything, and otherwise writes `outputs_rejected`. `EMFILE` and `ENOMEM`
at a start give status 1. The remaining checks guard invariants, calls that fail only with invalid arguments, or memory
allocation.

**Test.** `test_a_reload_beyond_the_descriptor_limit_is_rejected`.

**Cost.** A reload that replaces feeds needs the descriptors of both sets for a moment. A process that cannot allocate
memory, or start the thread that ends a feed, still aborts, and its unit restarts it.
