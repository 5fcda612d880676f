#include "tests/simulation/runtime/simulated_disk.h"

#include <deque>

namespace stripecast {
namespace {

class SimulatedDisk final : public Disk {
 public:
  explicit SimulatedDisk(SimulatedLoop& loop) : loop_(loop), files_(loop.host().file_system) {}

  void Read(const std::string& path, uint64_t offset, size_t length, Completion<DiskRead> done) override {
    const double overhead_length = ToSeconds(loop_.host().disk_read_overhead) * loop_.host().disk_mib_s * (1 << 20);
    if (overhead_length > 0) Enqueue({overhead_length, [] {}});
    Submit(length, std::move(done), [=, this]() -> Result<DiskRead> {
      if (loop_.host().has_transient_read_errors) return MakeError(ErrorCode::kUnavailable, "cannot open \"{}\"", path);
      const auto data = files_.ReadFile(path);
      if (!data) return ForwardError(data);
      if (data->size() < offset + length) {
        return MakeError(ErrorCode::kDataLoss, "cannot read \"{}\": it is shorter than {} bytes", path,
                         offset + length);
      }
      const ByteSpan range = data->subspan(offset, length);
      return DiskRead{{Buffer::CopyFrom(range), ComputeChecksum(range)}};
    });
  }

  void ReadFile(const std::string& path, Completion<Buffer> done) override {
    Submit(0, std::move(done), [=, this]() -> Result<Buffer> {
      const auto data = files_.ReadFile(path);
      if (!data) return ForwardError(data);
      return Buffer::CopyFrom(*data);
    });
  }

  void GetFileStatus(const std::string& path, Completion<FileStatus> done) override {
    PostResult(loop_, std::move(done), files_.GetFileStatus(path));
  }

  // The simulated disk has no cache.
  void EvictFile(const std::string& path, Completion<> done) override {
    const auto data = files_.ReadFile(path);
    PostResult(loop_, std::move(done), data ? Result<>() : ForwardError(data));
  }

  void Write(const std::string& path, uint64_t offset, Buffer data, Completion<> done) override {
    Submit(data.size(), std::move(done),
           [=, this] { return files_.Write(path, offset, data.span(), loop_.GetWallTime()); });
  }
  void SyncFile(const std::string& path, Completion<> done) override {
    Submit(0, std::move(done), [=, this] { return files_.SyncFile(path); });
  }
  void Rename(const std::string& old_path, const std::string& new_path, Completion<> done) override {
    Submit(0, std::move(done), [=, this] { return files_.Rename(old_path, new_path); });
  }
  void Remove(const std::string& path, Completion<> done) override {
    Submit(0, std::move(done), [=, this] { return files_.Remove(path); });
  }
  void CreateDirectory(const std::string& path, Completion<> done) override {
    Submit(0, std::move(done), [=, this] { return files_.CreateDirectory(path); });
  }
  void SyncDirectory(const std::string& path, Completion<> done) override {
    Submit(0, std::move(done), [=, this] { return files_.SyncDirectory(path); });
  }
  void ListDirectory(const std::string& path, Completion<std::vector<FileInfo>> done) override {
    Submit(0, std::move(done), [=, this] { return files_.ListDirectory(path); });
  }
  void GetSpace(Completion<DiskSpace> done) override {
    Submit(0, std::move(done), [this] { return files_.GetSpace(); });
  }

 private:
  struct QueuedOperation {
    double remaining_length = 0;
    Callback<> complete;
  };

  // Only this much of the queue is scheduled ahead, so that the rest follows a change of the disk's rate.
  static constexpr Duration kSchedulingHorizon = 200ms;

  // Transfers share the disk's bandwidth in submission order.
  template <typename T>
  void Submit(size_t transfer_length, Completion<T> done, auto operation) {
    loop_.ChargeCall(transfer_length);
    auto complete = [this, done = std::move(done), operation = std::move(operation)]() mutable {
      loop_.PostAfter(DrawLatency(),
                      [done = std::move(done), result = operation()]() mutable { done(std::move(result)); });
    };
    Enqueue({static_cast<double>(transfer_length), std::move(complete)});
  }

  void Enqueue(QueuedOperation operation) {
    queue_.push_back(std::move(operation));
    if (queue_.size() == 1) ScheduleOperations();
  }

  void ScheduleOperations() {
    const TimePoint now = loop_.world().Now();
    const double bytes_per_second = loop_.host().disk_mib_s * (1 << 20);
    idle_time_ = std::max(idle_time_, now);
    for (; !queue_.empty(); queue_.pop_front()) {
      QueuedOperation& operation = queue_.front();
      const double available_length = ToSeconds(now + kSchedulingHorizon - idle_time_) * bytes_per_second;
      const double length = std::clamp(available_length, 0.0, operation.remaining_length);
      idle_time_ += FromSeconds(length / bytes_per_second);
      operation.remaining_length -= length;
      if (operation.remaining_length > 0)
        return loop_.PostAfter(kSchedulingHorizon / 2, [this] { ScheduleOperations(); });
      loop_.PostAfter(idle_time_ - now + DrawLatency(), std::move(operation.complete));
    }
  }

  Duration DrawLatency() { return loop_.world().random().DrawDuration({}, loop_.host().max_disk_latency / 2); }

  SimulatedLoop& loop_;
  SimulatedFileSystem& files_;
  TimePoint idle_time_;
  std::deque<QueuedOperation> queue_;
};

}  // namespace

std::unique_ptr<Disk> CreateSimulatedDisk(SimulatedLoop& loop) { return std::make_unique<SimulatedDisk>(loop); }

}  // namespace stripecast
