# Each module may depend only on the modules before it.
foreach(directory
    core/base core/wire core/security core/config core/feed
    transport/connection transport/link transport/bulk transport/srt
    platform
    control/routing control/admission control/membership
    roles archive media
    operations/admin operations/grants operations/records operations/monitoring
    app/daemon app/cli)
  add_subdirectory(${directory})
endforeach()
