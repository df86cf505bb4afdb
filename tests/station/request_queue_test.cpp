#include "station/request_queue.h"

#include <gtest/gtest.h>

#include <future>

namespace fieldmesh::station {
namespace {

using namespace std::chrono_literals;

/// Each run responds with its number. The first one blocks until `release_first_run` is set.
class RequestQueueTest : public testing::Test {
 protected:
  std::future<HttpResponse> submit_request(RequestQueue& queue, const std::string& key) {
    const auto response = std::make_shared<std::promise<HttpResponse>>();
    queue.submit_request(
        key,
        [this](const HttpResponder& respond) {
          const int number = ++run_count;
          if (number == 1) {
            first_run_started.set_value();
            release_first_run.get_future().wait();
          }
          respond(make_json_response(number));
        },
        [response](HttpResponse value) { response->set_value(std::move(value)); });
    return response->get_future();
  }

  std::atomic<int> run_count = 0;
  std::promise<void> first_run_started;
  std::promise<void> release_first_run;
};

TEST_F(RequestQueueTest, RequestsDuringARunShareTheNextRun) {
  RequestQueue queue(4, 1h);
  auto first = submit_request(queue, "a");
  first_run_started.get_future().wait();
  auto second = submit_request(queue, "a");
  auto third = submit_request(queue, "a");
  EXPECT_EQ(*submit_request(queue, "b").get().body, "2");
  release_first_run.set_value();

  EXPECT_EQ(*first.get().body, "1");
  const HttpResponse shared = second.get();
  EXPECT_EQ(*shared.body, "3");
  EXPECT_EQ(third.get().body, shared.body);
}

TEST_F(RequestQueueTest, StalledRunDelaysTheNextOnlyForTheSharingDelay) {
  RequestQueue queue(2, 10ms);
  submit_request(queue, "a");
  first_run_started.get_future().wait();
  EXPECT_EQ(submit_request(queue, "a").wait_for(30s), std::future_status::ready);
  release_first_run.set_value();
}

TEST_F(RequestQueueTest, RequestsWithoutAKeyRunInOrder) {
  RequestQueue queue(1);
  submit_request(queue, "");
  auto second = submit_request(queue, "");
  auto third = submit_request(queue, "");
  release_first_run.set_value();
  EXPECT_EQ(*second.get().body, "2");
  EXPECT_EQ(*third.get().body, "3");
}

TEST_F(RequestQueueTest, ExceptionBecomesTheResponse) {
  std::promise<int> status;
  RequestQueue queue(1);
  queue.submit_request(
      "a", [](const HttpResponder&) { throw ServiceError("not_found", "absent"); },
      [&](const HttpResponse& response) { status.set_value(response.status); });
  EXPECT_EQ(status.get_future().get(), 404);
}

}  // namespace
}  // namespace fieldmesh::station
