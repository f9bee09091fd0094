"""Seeded generators of the benchmark's synthetic inputs. Keys are skewed, and no record is late."""

import json
import string
import time
from collections.abc import Callable, Iterator
from functools import cache
from random import Random

# Yields one record for each event time, which is in milliseconds. The second argument is the partition index.
EventGenerator = Callable[[Random, int, Iterator[int]], Iterator[bytes]]

PARTITION_COUNT = 16
START_TIME_MS = 1_799_236_740_000
UNSHARED_KEY_COUNT = 30
CHANNELS = ("Google", "Facebook", "Baidu", "Apple")
VENUES = ("XNYS", "XNAS", "ARCX", "BATS", "IEXG", "EDGX")
PLAIN_WORDS = ("order", "basket", "delivery", "returned", "search", "premium", "the", "with", "for", "customer")
ESCAPED_WORDS = ('"quoted"', "line\nbreak", "C:\\temp", "tab\there", "Zürich", "東京", "😀")


def draw_zipf_key(random: Random, key_count: int) -> int:
    """Returns a key in [1, key_count) whose probability is about inversely proportional to its value."""
    return int(key_count ** random.random())


@cache
def format_second(second: int) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(second))


def format_time(time_ms: int) -> str:
    return f"{format_second(time_ms // 1000)}.{time_ms % 1000:03}"


def generate_nexmark_events(random: Random, partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    """Follows Nexmark's model: 1 person, 3 auctions and 46 bids in 50 events, with recent identifiers the busiest."""
    letters = "".join(random.choices(string.ascii_lowercase, k=1 << 16))
    for index, time_ms in enumerate(times_ms):
        round_index, position = divmod(index, 50)
        person_id = (round_index + 100) * PARTITION_COUNT + partition_index
        offset = random.getrandbits(15)
        if position == 0:
            body = (
                f'"event_type":0,"person":{{"id":{person_id},"name":"{letters[offset : offset + 12]}",'
                f'"email":"{letters[offset : offset + 7]}@example.com","city":"{letters[offset : offset + 8]}",'
                f'"extra":"{letters[offset : offset + 140]}"}}'
            )
        elif position <= 3:
            body = (
                f'"event_type":1,"auction":{{"id":{person_id * 3 + position},"name":"{letters[offset : offset + 20]}",'
                f'"reserve":{offset * 100},"seller":{person_id - draw_zipf_key(random, 1000)},'
                f'"category":{10 + offset % 5},"extra":"{letters[offset : offset + 400]}"}}'
            )
        else:
            body = (
                f'"event_type":2,"bid":{{"auction":{person_id * 3 - draw_zipf_key(random, 300)},'
                f'"bidder":{person_id - draw_zipf_key(random, 1000)},"price":{int(100 * 1e6 ** random.random())},'
                f'"channel":"{CHANNELS[offset % 4]}","url":"https://example.com/{letters[offset : offset + 15]}",'
                f'"extra":"{letters[offset : offset + 50 + offset % 30]}"}}'
            )
        yield f'{{{body},"event_time":"{format_time(time_ms)}"}}\n'.encode()


def format_shuffled_object(random: Random, *members: str) -> str:
    return "{" + ",".join(sorted(members, key=lambda _: random.random())) + "}"


def draw_json_text(random: Random, word_count: int) -> str:
    words = random.choices(PLAIN_WORDS * 6 + ESCAPED_WORDS, k=word_count)
    return json.dumps(" ".join(words), ensure_ascii=random.random() < 0.5)


def generate_nested_events(random: Random, _partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    """Yields records of about 1 KB in which every object has its own random field order."""
    titles = [draw_json_text(random, 4) for _ in range(4096)]
    messages = [draw_json_text(random, 30) for _ in range(4096)]
    for time_ms in times_ms:
        account_id = draw_zipf_key(random, 100_000)
        city_name = json.dumps(f"{ESCAPED_WORDS[account_id % 7]} {account_id % 50}", ensure_ascii=time_ms % 2 == 0)
        address = format_shuffled_object(
            random, f'"country":"C{account_id % 40}"', f'"city":{city_name}', f'"latitude":{random.random() * 90:.5f}'
        )
        account = format_shuffled_object(
            random, f'"id":{account_id}', f'"name":{random.choice(titles)}', f'"address":{address}'
        )
        request = format_shuffled_object(
            random,
            f'"path":"\\/shop\\/page\\/{draw_zipf_key(random, 5000)}"',
            f'"status":{500 if random.random() < 0.05 else 200}',
            f'"latency_ms":{random.expovariate(0.02):.3f}',
            f'"headers":{{"referrer":{random.choice(titles)},"accept":"text/html"}}',
        )
        items = ",".join(
            format_shuffled_object(
                random,
                f'"sku":"S{draw_zipf_key(random, 20_000)}"',
                f'"title":{random.choice(titles)}',
                f'"price":{random.random() * 500:.2f}',
            )
            for _ in range(2 + random.getrandbits(2))
        )
        record = format_shuffled_object(
            random,
            f'"event_id":"{random.getrandbits(128):032x}"',
            f'"account":{account}',
            f'"request":{request}',
            f'"items":[{items}]',
            f'"message":{random.choice(messages)}',
            f'"undeclared":{{"trace":[{time_ms},{account_id}],"note":{random.choice(titles)}}}',
            f'"event_time":"{format_time(time_ms)}"',
        )
        yield f"{record}\n".encode()


def generate_unshared_events(random: Random, _partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    """Yields records with 30 independent keys: integers in the even columns and strings in the odd ones."""
    member_samples = [
        [
            f'"key_{index}":{json.dumps(f"name-{key}" if index % 2 else key)}'
            for key in (draw_zipf_key(random, 50 + 15 * index) for _ in range(1 << 14))
        ]
        for index in range(UNSHARED_KEY_COUNT)
    ]
    for time_ms in times_ms:
        keys = ",".join([sample[random.getrandbits(14)] for sample in member_samples])
        values = f'"amount":{random.getrandbits(20)},"score":{random.random():.4f}'
        yield f'{{{keys},{values},"event_time":"{format_time(time_ms)}"}}\n'.encode()


def generate_order_events(random: Random, partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    """Yields 1 or 2 items and a Pareto-distributed number of scans per order: about one pair per record."""
    order_id = partition_index
    pending_kinds: list[str] = []
    for time_ms in times_ms:
        if not pending_kinds:
            order_id += PARTITION_COUNT
            pending_kinds = ["scan"] * min(int(random.paretovariate(1.3)), 1000) + ["item"] * random.randint(1, 2)
        yield (
            f'{{"kind":"{pending_kinds.pop()}","order_id":{order_id},"site":"site-{draw_zipf_key(random, 2000)}",'
            f'"amount":{random.random() * 500:.2f},"event_time":"{format_time(time_ms)}"}}\n'
        ).encode()


def generate_payments(random: Random, _partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    """Yields card payments, and one exchange rate in 1,000 records."""
    for time_ms in times_ms:
        yield (
            f'{{"kind":"{"rate" if random.random() < 0.001 else "payment"}",'
            f'"card_id":{draw_zipf_key(random, 10_000) * 100 + random.randrange(100)},'
            f'"merchant":"shop-{draw_zipf_key(random, 5000)}","currency":"C{draw_zipf_key(random, 150)}",'
            f'"amount":{random.random() * 500:.2f},"event_time":"{format_time(time_ms)}"}}\n'
        ).encode()


def generate_page_views(random: Random, _partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    """Yields views whose busiest visitors never pause, so that their sessions' distinct sets keep growing."""
    for time_ms in times_ms:
        yield (
            f'{{"visitor":"visitor-{draw_zipf_key(random, 500_000)}","product_id":{random.getrandbits(24)},'
            f'"page":"/catalog/page/{draw_zipf_key(random, 10_000_000)}","event_time":"{format_time(time_ms)}"}}\n'
        ).encode()


def draw_trade(random: Random) -> tuple[int, int, str, str, int, int, str]:
    """Returns the columns of workloads/trades/job.sql before the event time."""
    trade_id = random.getrandbits(48)
    return (
        trade_id,
        draw_zipf_key(random, 100_000),
        f"SYM{draw_zipf_key(random, 8000)}",
        VENUES[trade_id % 6],
        draw_zipf_key(random, 10_000),
        random.getrandbits(20),
        "block, reported late" if trade_id % 10 == 0 else "regular",
    )


def generate_csv_trades(random: Random, _partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    for time_ms in times_ms:
        trade_id, account_id, symbol, venue, quantity, price, remark = draw_trade(random)
        remark = f'"{remark}"' if "," in remark else remark
        yield f"{trade_id},{account_id},{symbol},{venue},{quantity},{price},{remark},{format_time(time_ms)}\n".encode()


def draw_basket(random: Random) -> tuple[int, dict[str, int | str], list[dict[str, int | str]], dict[str, str]]:
    """Returns the columns of workloads/baskets before the event time. A basket has 0 to 14 items, 4 on average."""
    items: list[dict[str, int | str]] = [
        {
            "sku": f"S{product}",
            "title": " ".join(PLAIN_WORDS[int(digit)] for digit in str(product)),
            "category": f"{PLAIN_WORDS[product % 10]}-{product % 37}",
            "quantity": draw_zipf_key(random, 12),
            "price_cents": 99 + product * 7919 % 50_000,
        }
        for product in (draw_zipf_key(random, 200_000) for _ in range(draw_zipf_key(random, 16) - 1))
    ]
    attributes = {"device": f"device-{random.getrandbits(6)}", "channel": random.choice(CHANNELS)}
    if random.random() < 0.3:
        attributes["coupon"] = f"{random.getrandbits(40):010x}"
    customer_id = draw_zipf_key(random, 1_000_000)
    return random.getrandbits(48), {"id": customer_id, "country": f"C{customer_id % 40}"}, items, attributes


def generate_json_baskets(random: Random, _partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    for time_ms in times_ms:
        basket = dict(zip(("basket_id", "customer", "items", "attributes"), draw_basket(random), strict=True))
        yield json.dumps(basket | {"event_time": format_time(time_ms)}, separators=(",", ":")).encode() + b"\n"
