# The sanitizer builds, and clang-tidy with them, combine a target's sources into a few translation units, because most
# of their time would go to the same headers and templates in every source. The release build combines nothing.
set(max_unity_group_size 16)

# Sets `output` to the names that the unindented lines of `text` declare.
function(list_declared_names text output)
  set(type_pattern "\n(class|struct|enum class|enum|using) [A-Za-z0-9_]+")
  set(function_or_variable_pattern "\n[A-Za-z]([^\n=({;]*[ *&])?[a-z][A-Za-z0-9_]*( =|[({;])")
  string(REGEX REPLACE "\\[[^]\n]*\\]+|\n(using )?namespace [^\n]*" "" text "${text}")
  string(REGEX MATCHALL "${type_pattern}|${function_or_variable_pattern}" declarations "${text}")
  list(TRANSFORM declarations REPLACE "( =|[({])$" "")
  list(TRANSFORM declarations REPLACE "^.*[ *&\n]" "")
  list(REMOVE_ITEM declarations "" static_assert)
  set(${output} ${declarations} PARENT_SCOPE)
endfunction()

# Puts each source of `target` into the first group in which no other source declares one of its names.
function(enable_unity_build target)
  if(NOT FEEDRELAY_SANITIZERS)
    return()
  endif()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP UNITY_BUILD_CODE_BEFORE_INCLUDE
                                             "// NOLINTNEXTLINE(bugprone-suspicious-include)")
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  list(LENGTH sources source_count)
  foreach(path IN LISTS sources)
    file(READ ${path} text)
    # clang-tidy finds an unused using-declaration only in the main file of a translation unit, and the kernel's
    # sched_param conflicts with that of libc.
    if(text MATCHES "\nusing [A-Za-z0-9_:]+;|<linux/sched/types.h>")
      continue()
    endif()
    list_declared_names("${text}" names)
    foreach(group RANGE ${source_count})
      set(new_names ${names})
      list(REMOVE_ITEM new_names "" ${names_in_${group}})
      list(LENGTH paths_in_${group} group_size)
      if("${new_names}" STREQUAL "${names}" AND group_size LESS max_unity_group_size)
        list(APPEND names_in_${group} ${names})
        list(APPEND paths_in_${group} ${path})
        set_source_files_properties(${path} PROPERTIES UNITY_GROUP ${group})
        break()
      endif()
    endforeach()
  endforeach()
endfunction()
