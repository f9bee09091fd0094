-- Hashes and the hexadecimal, Base64 and URL encodings.
CREATE TABLE events (
  id BIGINT,
  tiny TINYINT,
  small SMALLINT,
  total BIGINT,
  word STRING,
  part STRING,
  url STRING
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  md5_1 STRING,
  sha1_1 STRING,
  sha224_1 STRING,
  sha256_1 STRING,
  sha384_1 STRING,
  sha2_1 STRING,
  hash_code_1 INT,
  hex_1 STRING,
  hex_2 STRING,
  hex_3 STRING,
  bin_1 STRING,
  to_base64_1 STRING,
  from_base64_1 STRING,
  url_encode_1 STRING,
  url_decode_1 STRING
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  MD5(word) AS md5_1,
  SHA1(word) AS sha1_1,
  SHA224(part) AS sha224_1,
  SHA256(word) AS sha256_1,
  SHA384(part) AS sha384_1,
  SHA2(part, 512) AS sha2_1,
  HASH_CODE(word) AS hash_code_1,
  HEX(total) AS hex_1,
  HEX(tiny) AS hex_2,
  HEX(word) AS hex_3,
  BIN(small) AS bin_1,
  TO_BASE64(word) AS to_base64_1,
  FROM_BASE64(TO_BASE64(word)) AS from_base64_1,
  URL_ENCODE(word) AS url_encode_1,
  URL_DECODE(url) AS url_decode_1
FROM events;
