package dev.tidemark.transport.tls;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Certificates and unencrypted PKCS #8 keys in PEM text. */
public final class Pem {
  private static final Pattern PRIVATE_KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

  private Pem() {}

  /** Parses one or more certificates. */
  public static X509Certificate[] parseCertificates(String text) throws CertificateException {
    X509Certificate[] certificates =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)))
            .stream()
            .map(X509Certificate.class::cast)
            .toArray(X509Certificate[]::new);
    if (certificates.length == 0) {
      throw new CertificateException("a certificate file contains no certificate");
    }
    return certificates;
  }

  /** Parses the private key that belongs to {@code certificate}. */
  public static PrivateKey parsePrivateKey(String text, X509Certificate certificate)
      throws GeneralSecurityException {
    Matcher matcher = PRIVATE_KEY.matcher(text);
    if (!matcher.find()) {
      throw new InvalidKeySpecException(
          "the key is not an unencrypted PKCS #8 key ('BEGIN PRIVATE KEY')");
    }
    try {
      return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
          .generatePrivate(
              new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
    } catch (IllegalArgumentException invalidBase64) {
      throw new InvalidKeySpecException("the key is not valid Base64", invalidBase64);
    }
  }

  public static String format(String label, byte[] encoded) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label);
  }
}
