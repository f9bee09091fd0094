#include "connectors/jdbc/postgres_connection.h"

#include <absl/strings/ascii.h>
#include <libpq-fe.h>
#include <poll.h>
#include <re2/re2.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <mutex>

#include "common/authentication_error.h"
#include "common/error.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

// A server accepts 100 sessions by default, and a job can have dozens of sinks on each node.
constexpr int kMaxSessionCount = 8;
constexpr std::chrono::milliseconds kStopPollInterval = 100ms;
constexpr std::chrono::seconds kConnectTimeout = 40s;
constexpr size_t kCopyMessageSize = 64 << 10;

// A commit must be durable when it returns, and each statement must see the transactions that have committed before it.
constexpr char kConfigureSession[] =
    "SELECT set_config('DateStyle', 'ISO', false), set_config('TimeZone', 'UTC', false), "
    "set_config('extra_float_digits', '3', false), set_config('bytea_output', 'hex', false), "
    "set_config('default_transaction_isolation', 'read committed', false), "
    "CASE current_setting('synchronous_commit') WHEN 'off' THEN set_config('synchronous_commit', 'on', false) END";

// Appendix A of PostgreSQL's manual lists the codes. An error without one comes from the client library.
bool IsTransientState(std::string_view sql_state) {
  constexpr std::array kPrefixes = {"08", "25006", "25P03", "25P04", "40", "53", "55P03", "57", "58"};
  return sql_state.empty() ||
         std::ranges::any_of(kPrefixes, [&](const char* prefix) { return sql_state.starts_with(prefix); });
}

std::string_view GetErrorField(const PGresult* result, int field_code) {
  const char* text = PQresultErrorField(result, field_code);
  return text != nullptr ? text : "";
}

}  // namespace

class PostgresConnection::Pool {
 public:
  static Pool& FindOrCreatePool(const PostgresEndpoint& endpoint) {
    static std::mutex mutex;
    // Blocking threads may outlive static destructors.
    static auto& pools = *new std::map<std::pair<pid_t, decltype(endpoint.parameters)>, Pool>();
    const std::scoped_lock lock(mutex);
    // A forked node must neither use nor finish the sessions of its parent.
    return pools[{::getpid(), endpoint.parameters}];
  }

  bool TryAcquireSlot(std::chrono::milliseconds timeout) {
    std::unique_lock lock(mutex_);
    if (!slot_released_.wait_for(lock, timeout, [&] { return free_slot_count_ > 0; })) return false;
    --free_slot_count_;
    return true;
  }

  void ReleaseSlot() {
    const std::scoped_lock lock(mutex_);
    ++free_slot_count_;
    slot_released_.notify_one();
  }

  // Returns nullptr if there is none. An idle session becomes readable when the server ends it.
  Session TakeIdleSession() {
    const std::scoped_lock lock(mutex_);
    while (!idle_sessions_.empty()) {
      Session session = std::move(idle_sessions_.back());
      idle_sessions_.pop_back();
      if (pollfd socket{PQsocket(session.get()), POLLIN}; poll(&socket, 1, 0) == 0) return session;
    }
    return nullptr;
  }

  void AddIdleSession(Session session) {
    const std::scoped_lock lock(mutex_);
    idle_sessions_.push_back(std::move(session));
  }

 private:
  std::mutex mutex_;  // Guards the other members.
  std::condition_variable slot_released_;
  int free_slot_count_ = kMaxSessionCount;
  std::vector<Session> idle_sessions_;
};

void PostgresConnection::HandleDeleter::operator()(pg_conn* session) const { PQfinish(session); }
void PostgresConnection::HandleDeleter::operator()(pg_result* result) const { PQclear(result); }
void PostgresConnection::HandleDeleter::operator()(Pool* pool) const { pool->ReleaseSlot(); }

PostgresConnection::PostgresConnection(const PostgresEndpoint& endpoint, std::string subject,
                                       std::stop_token stop_token)
    : subject_(std::move(subject)), stop_token_(std::move(stop_token)), response_timeout_(endpoint.response_timeout) {
  Pool& pool = Pool::FindOrCreatePool(endpoint);
  while (!pool.TryAcquireSlot(kStopPollInterval)) CheckStopRequest();
  pool_.reset(&pool);
  session_ = pool.TakeIdleSession();
  if (!session_) OpenSession(endpoint.reload_secrets ? endpoint.reload_secrets() : endpoint);
}

PostgresConnection::~PostgresConnection() {
  if (PQtransactionStatus(session_.get()) == PQTRANS_IDLE) pool_->AddIdleSession(std::move(session_));
}

void PostgresConnection::OpenSession(const PostgresEndpoint& endpoint) {
  std::vector<const char*> keywords;
  std::vector<const char*> values;
  for (const auto& [keyword, value] : endpoint.parameters) {
    keywords.push_back(keyword.c_str());
    values.push_back(value.c_str());
  }
  keywords.push_back(nullptr);
  values.push_back(nullptr);
  session_.reset(PQconnectStartParams(keywords.data(), values.data(), /*expand_dbname=*/0));
  PGconn* session = session_.get();
  PQsetNoticeProcessor(session, [](void*, const char* text) { spdlog::debug("PostgreSQL: {}", text); }, nullptr);
  // Only the verbose message has the SQLSTATE of a refused login.
  PQsetErrorVerbosity(session, PQERRORS_VERBOSE);
  for (auto status = PGRES_POLLING_WRITING; status != PGRES_POLLING_OK; status = PQconnectPoll(session)) {
    if (PQstatus(session) == CONNECTION_BAD) ThrowSessionError();
    WaitForSocket(status == PGRES_POLLING_READING ? POLLIN : POLLOUT, kConnectTimeout);
  }
  PQsetErrorVerbosity(session, PQERRORS_DEFAULT);
  if (PQsetnonblocking(session, 1) != 0) ThrowSessionError();
  ExecuteStatement(kConfigureSession);
}

std::vector<PostgresRow> PostgresConnection::ExecuteStatement(const std::string& statement,
                                                              const std::vector<std::string>& parameters) {
  SendStatement(statement, parameters);
  const Result result = ReceiveResult();
  std::vector<PostgresRow> rows(PQntuples(result.get()));
  for (int row = 0; row < std::ssize(rows); ++row) {
    for (int column = 0; column < PQnfields(result.get()); ++column) {
      rows[row].emplace_back(PQgetvalue(result.get(), row, column));
    }
  }
  return rows;
}

void PostgresConnection::CopyIn(const std::string& statement, std::string_view text) {
  SendStatement(statement, {});
  ReceiveResult();
  for (size_t offset = 0; offset < text.size(); offset += kCopyMessageSize) {
    const std::string_view message = text.substr(offset, kCopyMessageSize);
    if (PQputCopyData(session_.get(), message.data(), static_cast<int>(message.size())) != 1) ThrowSessionError();
    FlushOutput();
  }
  if (PQputCopyEnd(session_.get(), nullptr) != 1) ThrowSessionError();
  ReceiveResult();
}

void PostgresConnection::CopyOut(const std::string& statement,
                                 const std::function<void(std::string_view line)>& consume) {
  SendStatement(statement, {});
  ReceiveResult();
  while (true) {
    char* line = nullptr;
    const int size = PQgetCopyData(session_.get(), &line, /*async=*/1);
    const std::unique_ptr<char, decltype(&PQfreemem)> line_owner(line, &PQfreemem);
    if (size == -1) break;
    if (size < 0) ThrowSessionError();
    if (size == 0) {
      ReceiveInput(POLLIN);
    } else {
      consume({line, static_cast<size_t>(size)});
    }
  }
  ReceiveResult();
}

void PostgresConnection::SendStatement(const std::string& statement, const std::vector<std::string>& parameters) {
  if (PQtransactionStatus(session_.get()) == PQTRANS_ACTIVE) ReceiveResult();  // The end of a failed statement.
  std::vector<const char*> values(parameters.size());
  std::ranges::transform(parameters, values.begin(), [](const std::string& value) { return value.c_str(); });
  if (PQsendQueryParams(session_.get(), statement.c_str(), static_cast<int>(values.size()), nullptr, values.data(),
                        nullptr, nullptr, /*resultFormat=*/0) != 1) {
    ThrowSessionError();
  }
}

// Returns at the start of a COPY, or once the server is ready for the next statement.
PostgresConnection::Result PostgresConnection::ReceiveResult() {
  FlushOutput();
  Result last_result;
  while (true) {
    while (PQisBusy(session_.get()) != 0) ReceiveInput(POLLIN);
    Result result(PQgetResult(session_.get()));
    if (!result) return last_result;
    const ExecStatusType status = PQresultStatus(result.get());
    if (status == PGRES_COPY_IN || status == PGRES_COPY_OUT) return result;
    if (status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK) {
      ThrowError(GetErrorField(result.get(), PG_DIAG_SQLSTATE), PQresultErrorMessage(result.get()));
    }
    last_result = std::move(result);
  }
}

void PostgresConnection::FlushOutput() {
  while (const int status = PQflush(session_.get())) {
    if (status < 0) ThrowSessionError();
    ReceiveInput(POLLIN | POLLOUT);
  }
}

void PostgresConnection::ReceiveInput(int16_t poll_events) {
  WaitForSocket(poll_events, response_timeout_);
  if (PQconsumeInput(session_.get()) != 1) ThrowSessionError();
}

void PostgresConnection::WaitForSocket(int16_t poll_events, std::chrono::seconds timeout) const {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  pollfd socket{PQsocket(session_.get()), poll_events};
  if (socket.fd < 0) ThrowSessionError();
  while (poll(&socket, 1, kStopPollInterval.count()) <= 0) {
    CheckStopRequest();
    if (timeout > 0s && std::chrono::steady_clock::now() > deadline) {
      throw TransientError("{}: the server has not responded for {} s", subject_, timeout.count());
    }
  }
}

void PostgresConnection::CheckStopRequest() const {
  if (stop_token_.stop_requested()) throw TransientError("{}: the attempt has ended", subject_);
}

void PostgresConnection::ThrowSessionError() const {
  static const RE2 kSqlState(R"(:  ([0-9A-Z]{5}): )");
  static const RE2 kSourceLocation(R"(LOCATION: .*)");
  std::string message = PQerrorMessage(session_.get());
  std::string sql_state = PQconnectionNeedsPassword(session_.get()) != 0 ? "28P01" : "";
  RE2::PartialMatch(message, kSqlState, &sql_state);
  RE2::GlobalReplace(&message, kSourceLocation, "");
  ThrowError(sql_state, message);
}

void PostgresConnection::ThrowError(std::string_view sql_state, std::string_view message) const {
  std::string text = fmt::format("{}: {}", subject_, message);
  std::ranges::replace_if(text, absl::ascii_isspace, ' ');
  absl::RemoveExtraAsciiWhitespace(&text);
  if (sql_state.starts_with("28")) throw AuthenticationError("{}", text);
  if (IsTransientState(sql_state)) throw TransientError("{}", text);
  throw JobError("{}", text);
}

}  // namespace lockstep
