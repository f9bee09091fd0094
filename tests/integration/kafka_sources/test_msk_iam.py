"""IAM authentication, against a proxy that checks each signature with botocore before it relays to a real broker."""

import base64
import datetime
import json
import struct
from urllib.parse import parse_qsl, urlsplit

import pytest
from botocore.auth import SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from fault_proxies import run_kafka_proxy
from kafka_jobs import BOUNDED, consume_ids, create_topic, get_table_options, make_messages, run_job, write_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS

pytestmark = pytest.mark.xdist_group("msk_iam")

SASL_HANDSHAKE, SASL_AUTHENTICATE = 17, 36
SASL_AUTHENTICATION_FAILED = 58
REGION = "eu-west-3"
CREDENTIALS = Credentials("test-key-id", "test/secret+key", "test/session+token=")
PARAMETER_NAMES = ["Action"] + [
    f"X-Amz-{name}" for name in ("Algorithm", "Credential", "Date", "Expires", "Security-Token", "SignedHeaders")
]
PACKAGE = "software.amazon.msk.auth.iam"
OPTIONS_BY_MECHANISM = {
    "AWS_MSK_IAM": {
        "properties.sasl.jaas.config": f"{PACKAGE}.IAMLoginModule required awsDebugCreds=true;",
        "properties.sasl.client.callback.handler.class": f"{PACKAGE}.IAMClientCallbackHandler",
    },
    "OAUTHBEARER": {
        "properties.sasl.jaas.config": "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;",
        "properties.sasl.login.callback.handler.class": f"{PACKAGE}.IAMOAuthBearerLoginCallbackHandler",
        "properties.sasl.client.callback.handler.class": f"{PACKAGE}.IAMOAuthBearerLoginCallbackHandler",
    },
}


@pytest.fixture(autouse=True)
def export_credentials(monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", CREDENTIALS.access_key)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", CREDENTIALS.secret_key)
    monkeypatch.setenv("AWS_SESSION_TOKEN", CREDENTIALS.token)
    monkeypatch.setenv("AWS_REGION", REGION)


def get_iam_options(kafka, topic, mechanism):
    options = {"properties.security.protocol": "SASL_PLAINTEXT", "properties.sasl.mechanism": mechanism}
    return get_table_options(kafka, topic, "PROXY") | options | OPTIONS_BY_MECHANISM[mechanism]


def parse_client_message(frame, mechanism):
    """Returns the host and the query parameters, by lower-case name."""
    if mechanism == "AWS_MSK_IAM":
        fields = json.loads(frame[frame.index(b'{"') : -1])
        assert (fields["version"], fields["host"]) == ("2020_10_22", "127.0.0.1")
        return fields
    url = urlsplit(base64.urlsafe_b64decode(frame.split(b"auth=Bearer ")[1].split(b"\1")[0] + b"==").decode())
    assert url.netloc == f"kafka.{REGION}.amazonaws.com"
    return {"host": url.netloc} | {name.lower(): value for name, value in parse_qsl(url.query)}


def has_valid_signature(fields):
    request = AWSRequest(
        "GET", f"https://{fields['host']}/", params={name: fields[name.lower()] for name in PARAMETER_NAMES}
    )
    request.context["timestamp"] = fields["x-amz-date"]
    signer = SigV4QueryAuth(CREDENTIALS, "kafka-cluster", REGION)
    assert (fields["action"], fields["x-amz-credential"]) == ("kafka-cluster:Connect", signer.scope(request))
    age = datetime.datetime.now(datetime.UTC) - datetime.datetime.fromisoformat(fields["x-amz-date"])
    assert 0 <= age.total_seconds() < int(fields["x-amz-expires"])
    signed_text = signer.string_to_sign(request, signer.canonical_request(request))
    return fields["x-amz-signature"] == signer.signature(signed_text, request)


def run_iam_proxy(kafka, mechanism):
    def handle_request(api_key, frame, forward):
        if api_key == SASL_HANDSHAKE:
            assert frame.endswith(mechanism.encode())
            body = struct.pack(">hi", 0, 0)
        elif api_key == SASL_AUTHENTICATE:
            error = 0 if has_valid_signature(parse_client_message(frame, mechanism)) else SASL_AUTHENTICATION_FAILED
            reply = b'{"version":"2020_10_22","request-id":"1"}' if mechanism == "AWS_MSK_IAM" else b""
            body = struct.pack(">bhbb", 0, error, 0, len(reply) + 1) + reply + struct.pack(">qb", 0, 0)
        else:
            return forward()
        return struct.pack(">i", 4 + len(body)) + frame[8:12] + body

    return run_kafka_proxy(kafka, handle_request)


@pytest.mark.parametrize("mechanism", OPTIONS_BY_MECHANISM)
def test_only_the_right_secret_authenticates(mechanism, kafka, driver, tmp_path, monkeypatch):
    topic, output_topic = create_topic(driver), create_topic(driver)
    driver.produce(topic, make_messages(range(10)))
    source, sink = (get_iam_options(kafka, name, mechanism) for name in (topic, output_topic))
    write_job(tmp_path, source | BOUNDED, sink)
    with run_iam_proxy(kafka, mechanism):
        with monkeypatch.context() as patch:
            patch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
            error = run_job(tmp_path, FAILED_STATUS).stderr
        run_job(tmp_path)
    assert "SASL_AUTHENTICATION_FAILED" in error
    assert "wrong-secret" not in error
    assert CREDENTIALS.token not in error
    assert consume_ids(driver, output_topic) == list(range(10))


def test_a_role_in_the_jaas_configuration_is_refused(kafka, tmp_path):
    config = {"properties.sasl.jaas.config": f'{PACKAGE}.IAMLoginModule required awsRoleArn="arn:aws:iam::1:role/a";'}
    write_job(tmp_path, get_iam_options(kafka, "events", "AWS_MSK_IAM") | config)
    assert "awsRoleArn" in run_job(tmp_path, REFUSED_STATUS).stderr
