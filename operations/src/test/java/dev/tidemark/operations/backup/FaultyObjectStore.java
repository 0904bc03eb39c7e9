package dev.tidemark.operations.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The S3 requests of a backup, in memory on loopback. Like Object Lock, it requires Content-MD5.
 */
final class FaultyObjectStore implements AutoCloseable {
  private static final int PAGE_KEY_COUNT = 3;

  /** {@code body} has one character for each byte. */
  record Request(
      String method, String key, Map<String, String> query, HttpExchange exchange, String body) {
    String findHeader(String name) {
      return exchange.getRequestHeaders().getFirst(name);
    }
  }

  /** The connection closes after {@code sentBytes} of the body, or at once if that is negative. */
  record Reply(int status, String tag, String body, int sentBytes) {
    static final Reply NONE = new Reply(0, "", "", -1);

    Reply(int status, String tag, String body) {
      this(status, tag, body, body.length());
    }

    static Reply createError(int status, String code) {
      return new Reply(status, "", "<Error><Code>" + code + "</Code></Error>");
    }
  }

  interface Interceptor {
    Reply interceptRequest(Request request, Supplier<Reply> execution);
  }

  volatile Interceptor interceptor = (_, execution) -> execution.get();

  private final NavigableMap<String, String> objects = new TreeMap<>();
  private final Map<String, Map<Integer, String>> partsByUploadId = new HashMap<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final HttpServer server;
  private int uploadCount;

  FaultyObjectStore() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 64);
    server.setExecutor(executor);
    server.createContext("/", this::answerExchange);
    server.start();
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void answerExchange(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1);
    String encoding = exchange.getRequestHeaders().getFirst("x-amz-content-sha256");
    String queryText = exchange.getRequestURI().getRawQuery();
    Request request =
        new Request(
            exchange.getRequestMethod(),
            exchange.getRequestURI().getPath().replaceFirst("/[^/]*/?", ""),
            Stream.ofNullable(queryText)
                .flatMap(text -> Arrays.stream(text.split("&")))
                .map(parameter -> (parameter + "=").split("=", -1))
                .collect(
                    Collectors.toMap(
                        pair -> pair[0], pair -> URLDecoder.decode(pair[1], ISO_8859_1))),
            exchange,
            encoding.startsWith("STREAMING") ? decodeChunks(body) : body);
    Reply reply = interceptor.interceptRequest(request, () -> executeRequest(request));
    if (reply.sentBytes() >= 0) {
      exchange.getResponseHeaders().add("ETag", reply.tag());
      exchange.sendResponseHeaders(
          reply.status(), reply.body().isEmpty() ? -1 : reply.body().length());
      if (reply.sentBytes() > 0) {
        exchange.getResponseBody().write(reply.body().getBytes(ISO_8859_1), 0, reply.sentBytes());
        exchange.getResponseBody().flush();
      }
    }
    if (reply.sentBytes() < reply.body().length()) {
      throw new IOException("The server closes the connection of a failed exchange");
    }
    exchange.close();
  }

  private static String decodeChunks(String body) {
    StringBuilder content = new StringBuilder();
    for (int offset = 0; offset < body.length(); ) {
      int length = Integer.parseInt(body, offset, body.indexOf(';', offset), 16);
      offset = body.indexOf('\n', offset) + 1;
      content.append(body, offset, offset + length);
      offset += length + 2;
    }
    return content.toString();
  }

  private synchronized Reply executeRequest(Request request) {
    if (request.method().equals("PUT")
        && !computeDigest(request.body()).equals(request.findHeader("Content-MD5"))) {
      return Reply.createError(400, "InvalidRequest");
    }
    if (request.query().containsKey("uploads") || request.query().containsKey("uploadId")) {
      return executeUploadRequest(request);
    }
    if (request.key().isEmpty()) {
      return listObjects(request.query());
    }
    String content = objects.get(request.key());
    String expectedTag = request.findHeader("If-Match");
    if (request.method().equals("DELETE")) {
      objects.remove(request.key());
      return new Reply(204, "", "");
    }
    if (content == null && (request.method().equals("GET") || expectedTag != null)) {
      return Reply.createError(404, "NoSuchKey");
    }
    if (request.method().equals("GET")) {
      String range = request.findHeader("Range");
      int offset = range == null ? 0 : Integer.parseInt(range.replaceAll("\\D", ""));
      return new Reply(range == null ? 200 : 206, computeTag(content), content.substring(offset));
    }
    if (expectedTag != null
        ? !expectedTag.equals(computeTag(content))
        : content != null && request.findHeader("If-None-Match") != null) {
      return Reply.createError(412, "PreconditionFailed");
    }
    objects.put(request.key(), request.body());
    return new Reply(200, computeTag(request.body()), "");
  }

  private Reply listObjects(Map<String, String> query) {
    List<String> keys =
        objects.tailMap(query.getOrDefault("continuation-token", ""), false).keySet().stream()
            .filter(key -> key.startsWith(query.get("prefix")))
            .toList();
    StringBuilder body = new StringBuilder("<ListBucketResult>");
    for (String key : keys.stream().limit(PAGE_KEY_COUNT).toList()) {
      body.append(
          "<Contents><Key>%s</Key><Size>%s</Size></Contents>"
              .formatted(key, objects.get(key).length()));
    }
    if (keys.size() > PAGE_KEY_COUNT) {
      body.append(
          "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"
              .formatted(keys.get(PAGE_KEY_COUNT - 1)));
    }
    return new Reply(200, "", body + "</ListBucketResult>");
  }

  /** Lists no uploads. */
  private Reply executeUploadRequest(Request request) {
    String uploadId = request.query().get("uploadId");
    if (uploadId == null) {
      partsByUploadId.put(String.valueOf(++uploadCount), new TreeMap<>());
      return new Reply(200, "", "<Result><UploadId>" + uploadCount + "</UploadId></Result>");
    }
    Map<Integer, String> parts = partsByUploadId.get(uploadId);
    if (parts == null) {
      return Reply.createError(404, "NoSuchUpload");
    }
    if (request.method().equals("PUT")) {
      parts.put(Integer.valueOf(request.query().get("partNumber")), request.body());
      return new Reply(200, computeTag(request.body()), "");
    }
    objects.put(request.key(), String.join("", partsByUploadId.remove(uploadId).values()));
    return new Reply(200, "", "<Result><Key>" + request.key() + "</Key></Result>");
  }

  private static String computeDigest(String content) {
    return Md5Utils.md5AsBase64(content.getBytes(ISO_8859_1));
  }

  private static String computeTag(String content) {
    return "\"%s-%s\"".formatted(content.length(), content.hashCode());
  }

  @Override
  public void close() {
    server.stop(0);
    executor.close();
  }
}
