package dev.tidemark.testkit;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.HexFormat;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.security.auth.x500.X500Principal;

/** An unsigned certificate of under 32 KiB whose parsing overflows a stack of the default size. */
final class NestedCertificate {
  private static final int NESTING_DEPTH = 8_130;
  private static final int SEQUENCE = 0x30;
  private static final int BIT_STRING = 0x03;
  private static final int OCTET_STRING = 0x04;
  private static final int CONSTRUCTED_OCTET_STRING = 0x24;
  private static final int UTC_TIME = 0x17;
  private static final int EXTENSIONS = 0xa3;

  private NestedCertificate() {}

  static KeyManager[] createKeyManagers() throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    var encoded = new ByteArrayInputStream(encodeCertificate(keys.getPublic().getEncoded()));
    FutureTask<Certificate> parsing =
        new FutureTask<>(
            () -> CertificateFactory.getInstance("X.509").generateCertificate(encoded));
    Thread.ofPlatform().stackSize(256 << 20).start(parsing);
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry("nested", keys.getPrivate(), new char[0], new Certificate[] {parsing.get()});
    KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
    factory.init(store, new char[0]);
    return factory.getKeyManagers();
  }

  private static byte[] encodeCertificate(byte[] publicKey) {
    byte[] value = encodeValue(OCTET_STRING, new byte[1]);
    for (int depth = 0; depth < NESTING_DEPTH; depth++) {
      value = encodeValue(CONSTRUCTED_OCTET_STRING, value);
    }
    byte[] versionAndSerialNumber = HexFormat.of().parseHex("a003020102020101");
    byte[] ecdsaWithSha256 = HexFormat.of().parseHex("300a06082a8648ce3d040302");
    byte[] extension = encodeValue(SEQUENCE, HexFormat.of().parseHex("06022a03"), value);
    byte[] name = new X500Principal("CN=x").getEncoded();
    byte[] time = encodeValue(UTC_TIME, "200101000000Z".getBytes(StandardCharsets.US_ASCII));
    byte[] content =
        encodeValue(
            SEQUENCE,
            versionAndSerialNumber,
            ecdsaWithSha256,
            name,
            encodeValue(SEQUENCE, time, time),
            name,
            publicKey,
            encodeValue(EXTENSIONS, encodeValue(SEQUENCE, extension)));
    return encodeValue(SEQUENCE, content, ecdsaWithSha256, encodeValue(BIT_STRING, new byte[2]));
  }

  /** Returns a DER value of under 64 KiB. */
  private static byte[] encodeValue(int tag, byte[]... fields) {
    int length = Stream.of(fields).mapToInt(field -> field.length).sum();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(tag);
    if (length >= 256) {
      output.write(0x82);
      output.write(length >> Byte.SIZE);
    } else if (length >= 128) {
      output.write(0x81);
    }
    output.write(length);
    Stream.of(fields).forEach(output::writeBytes);
    return output.toByteArray();
  }
}
