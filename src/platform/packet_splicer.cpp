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
// A batch has at most MAX_SKB_FRAGS fragments. Each spliced page is one, and so are the bytes of each copying call. The
// calls of a batch fill one buffer of the kernel in turn, so only one of them can reach its end and need another.
constexpr size_t kMaxFragmentCount = 17;
constexpr size_t kFragmentsOfFirstCopy = 2;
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
    for (size_t page_count = 0; page_count < max_page_count && !segments.empty();) {
      if (!segments.back().is_in_packet_memory()) return;
      const uint8_t* const end = segments.back().tag + kTagBytes;
      const uintptr_t last_page = get_page_number(end - 1);
      const uintptr_t first_page = last_page + 1 - (max_page_count - page_count);
      // Only the empty tag of a packet directly precedes the body of another.
      const uint8_t* begin = end;
      size_t count = 0;
      for (; count < segments.size(); ++count) {
        const Datagram& datagram = segments[segments.size() - 1 - count];
        if (datagram.packet == nullptr || datagram.tag != begin - kTagBytes) break;
        if (get_page_number(datagram.body.data()) < first_page) break;
        begin = datagram.body.data();
      }
      if (count == 0) return;
      vectors_[--first_index_] = make_vector(begin, static_cast<size_t>(end - begin));
      page_count += last_page + 1 - get_page_number(begin);
      byte_count += static_cast<size_t>(end - begin);
      datagram_count += count;
      segments = segments.first(segments.size() - count);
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
  const SplicedRun run(segments, kMaxFragmentCount - kFragmentsOfFirstCopy - trailer.size());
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
