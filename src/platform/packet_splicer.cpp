#include "platform/packet_splicer.h"

#include <fcntl.h>
#include <netinet/udp.h>
#include <sys/utsname.h>

#include <array>
#include <cstring>

#include "platform/file_descriptor.h"
#include "platform/kernel_support.h"

namespace feedrelay {
namespace {

// The smallest page size. Larger pages only make fewer fragments.
constexpr uintptr_t kPageBytes = 4096;
// A batch has at most MAX_SKB_FRAGS fragments. Each spliced page is one, and the bytes of one copying call up to two.
constexpr size_t kMaxFragmentCount = 17;
constexpr size_t kFragmentsPerCopy = 2;
// Copying fewer packets costs less than the two additional system calls.
constexpr size_t kMinSplicedCount = 8;

struct Pipe {
  Pipe() {
    std::array<int, 2> descriptors{-1, -1};
    if (pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) return;
    read_end = FileDescriptor(descriptors[0]);
    write_end = FileDescriptor(descriptors[1]);
  }

  bool add_pages(std::span<const iovec> vectors, size_t byte_count) const {
    return vmsplice(write_end.get(), vectors.data(), vectors.size(), SPLICE_F_NONBLOCK) ==
           static_cast<ssize_t>(byte_count);
  }

  FileDescriptor read_end;
  FileDescriptor write_end;
};

iovec make_vector(const uint8_t* address, size_t size) { return {const_cast<uint8_t*>(address), size}; }

uintptr_t get_page_number(const uint8_t* address) { return reinterpret_cast<uintptr_t>(address) / kPageBytes; }

// The longest run of untagged datagrams at the end of `segments` that fits in `max_page_count` fragments.
class SplicedRun {
 public:
  SplicedRun(std::span<const Datagram> segments, size_t max_page_count) {
    for (size_t page_count = 0; datagram_count < segments.size(); ++datagram_count) {
      const Datagram& datagram = segments[segments.size() - 1 - datagram_count];
      if (!datagram.is_in_packet_memory()) return;
      const uint8_t* begin = datagram.body.data();
      const uint8_t* end = begin + datagram.get_size();
      const bool is_adjacent = datagram_count > 0 && end == vectors_[first_index_].iov_base;
      page_count += (is_adjacent ? get_page_number(end) : get_page_number(end - 1) + 1) - get_page_number(begin);
      if (page_count > max_page_count) return;
      if (!is_adjacent) --first_index_;
      vectors_[first_index_] = make_vector(begin, vectors_[first_index_].iov_len + datagram.get_size());
      byte_count += datagram.get_size();
    }
  }

  std::span<const iovec> get_vectors() const { return std::span(vectors_).subspan(first_index_); }

  size_t datagram_count = 0;
  size_t byte_count = 0;

 private:
  std::array<iovec, kMaxFragmentCount> vectors_{};
  size_t first_index_ = kMaxFragmentCount;
};

bool copy_segments(int socket_descriptor, msghdr header, std::span<const Datagram> segments, int flags) {
  std::array<iovec, 2 * kMaxGsoSegments> vectors;
  header.msg_iov = vectors.data();
  header.msg_iovlen = 0;
  const uint8_t* vector_end = nullptr;
  const auto append_bytes = [&](const uint8_t* address, size_t size) {
    if (address != vector_end || header.msg_iovlen == 0) vectors[header.msg_iovlen++] = make_vector(address, 0);
    vectors[header.msg_iovlen - 1].iov_len += size;
    vector_end = address + size;
  };
  for (const Datagram& datagram : segments) {
    append_bytes(datagram.body.data(), datagram.body.size());
    if (datagram.tag != nullptr) append_bytes(datagram.tag, kTagBytes);
  }
  return sendmsg(socket_descriptor, &header, flags) >= 0;
}

}  // namespace

bool can_splice_packets() {
  static const bool result = [] {
    utsname system{};
    const iovec vector{&system, 1};
    if (uname(&system) == 0 && strverscmp(system.release, "6.5") >= 0 && Pipe().add_pages({&vector, 1}, 1)) return true;
    log_missing_feature("splicing into UDP sockets", "6.5", "every packet is copied for each peer");
    return false;
  }();
  return result;
}

// MSG_MORE corks the socket, so that the three calls build one batch.
bool splice_segments(int socket_descriptor, msghdr header, std::span<const Datagram> segments) {
  const std::span<const Datagram> trailer = segments.last(segments.back().is_in_packet_memory() ? 0 : 1);
  segments = segments.first(segments.size() - trailer.size());
  const SplicedRun run(segments, kMaxFragmentCount - kFragmentsPerCopy * (1 + trailer.size()));
  if (run.datagram_count < kMinSplicedCount || !can_splice_packets()) return false;

  thread_local Pipe pipe;
  if (pipe.add_pages(run.get_vectors(), run.byte_count) &&
      copy_segments(socket_descriptor, header, segments.first(segments.size() - run.datagram_count), MSG_MORE) &&
      splice(pipe.read_end.get(), nullptr, socket_descriptor, nullptr, run.byte_count,
             SPLICE_F_NONBLOCK | (trailer.empty() ? 0 : SPLICE_F_MORE)) == static_cast<ssize_t>(run.byte_count) &&
      (trailer.empty() || copy_segments(socket_descriptor, {}, trailer, 0)))
    return true;

  // Nothing may stay in the pipe or in the corked socket, where it would join the next peer's batch.
  pipe = Pipe();
  const int is_corked = 0;
  setsockopt(socket_descriptor, SOL_UDP, UDP_CORK, &is_corked, sizeof is_corked);
  return false;
}

}  // namespace feedrelay
