package dev.tidemark.testkit.client;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import java.nio.charset.StandardCharsets;

/** Objects whose bytes are text. */
final class Texts {
  private Texts() {}

  static byte[] encode(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static String loadText(ReadTransaction transaction, long oid) {
    return new String(transaction.load(oid), StandardCharsets.UTF_8);
  }

  static String readText(TidemarkClient client, long oid) {
    return client.read(transaction -> loadText(transaction, oid));
  }

  static String readLatestText(TidemarkClient client, long oid) {
    try (ReadTransaction transaction = client.beginLatest()) {
      return loadText(transaction, oid);
    }
  }

  static long createText(TidemarkClient client, String text) {
    return client.run(transaction -> transaction.create(encode(text)));
  }

  /** Commits one write and returns its TID. */
  static long storeText(TidemarkClient client, long oid, String text) {
    try (var transaction = client.beginLatest()) {
      return transaction.store(oid, encode(text)).commit();
    }
  }
}
