#pragma once

#include <memory>
#include <string>

// The process's idle curl handles, each of which keeps a connection open. All stores and sinks share them, and their
// number is bounded, because a leader talks to every server on behalf of every sink. Thread-safe.
namespace lockstep {

using CurlHandle = std::unique_ptr<void, void (*)(void*)>;

// Returns a handle without options: the last that was returned for `server`, or a new one. Throws JobError.
CurlHandle TakeCurlHandle(const std::string& server);
void ReturnCurlHandle(std::string server, CurlHandle handle);

// Sets the options that every request has. An empty `ca_bundle_path` selects the system's certificates.
void PrepareCurlRequest(const CurlHandle& handle, const std::string& url, const std::string& ca_bundle_path,
                        std::string& response_body);

std::string EncodeUrlComponent(const std::string& text);

}  // namespace lockstep
