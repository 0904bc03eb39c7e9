package dev.tidemark.transport.tls;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** One consistent state of a certificate directory. */
record TlsMaterial(
    PemFiles files,
    X509Certificate[] chain,
    PrivateKey key,
    Role role,
    X509ExtendedTrustManager trustManager,
    Revocations revocations) {
  private static final String CLIENT_AUTH_OID = "1.3.6.1.5.5.7.3.2";
  private static final String ANY_USAGE_OID = "2.5.29.37.0";

  record PemFiles(String authorities, String certificate, String key) {}

  static PemFiles readFiles(Path directory) throws IOException {
    PemFiles files =
        new PemFiles(
            readFile(directory, TlsCredentials.AUTHORITIES_FILE),
            readFile(directory, TlsCredentials.CERTIFICATE_FILE),
            readFile(directory, TlsCredentials.KEY_FILE));
    PosixFileAttributeView key =
        Files.getFileAttributeView(
            directory.resolve(TlsCredentials.KEY_FILE), PosixFileAttributeView.class);
    if (key != null
        && key.readAttributes().permissions().contains(PosixFilePermission.OTHERS_READ)) {
      throw new IOException(
          "every user can read " + TlsCredentials.KEY_FILE + "; run chmod 600 on it");
    }
    return files;
  }

  static TlsMaterial parse(PemFiles files) throws IOException, GeneralSecurityException {
    X509Certificate[] chain = Pem.parseCertificates(files.certificate());
    PrivateKey key = Pem.parsePrivateKey(files.key(), chain[0]);
    checkKeyPair(key, chain[0]);
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    for (X509Certificate authority : Pem.parseCertificates(files.authorities())) {
      authorities.setCertificateEntry("authority-" + authorities.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(authorities);
    return new TlsMaterial(
        files,
        chain,
        key,
        CertificateRoles.parseRole(chain[0]),
        (X509ExtendedTrustManager) factory.getTrustManagers()[0],
        Revocations.NONE);
  }

  /** Refuses a certificate that has expired or is not valid yet. */
  void checkValidity() throws CertificateException {
    Instant expiry = chain[0].getNotAfter().toInstant();
    if (expiry.isBefore(Instant.now())) {
      throw new CertificateException("the certificate expired at " + expiry);
    }
    chain[0].checkValidity();
  }

  /** Refuses a certificate that every server would refuse from a client. */
  void checkClient() throws CertificateException {
    checkValidity();
    var _ = CertificateRoles.parseName(chain[0]);
    List<String> usages = chain[0].getExtendedKeyUsage();
    if (usages != null && !usages.contains(CLIENT_AUTH_OID) && !usages.contains(ANY_USAGE_OID)) {
      throw new CertificateException("the certificate lacks the extended key usage clientAuth");
    }
  }

  TlsMaterial withRevocations(Revocations newRevocations) {
    return new TlsMaterial(files, chain, key, role, trustManager, newRevocations);
  }

  static String readFile(Path directory, String name) throws IOException {
    if (!Files.isReadable(directory.resolve(name))) {
      throw new IOException(name + " is missing or not readable");
    }
    return Files.readString(directory.resolve(name), StandardCharsets.ISO_8859_1);
  }

  /** Detects a reload between the replacement of the key and that of the certificate. */
  private static void checkKeyPair(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default ->
                  throw new KeyException(
                      "the key's algorithm is " + key.getAlgorithm() + "; expected EC or RSA");
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(signed)) {
      throw new KeyException(
          TlsCredentials.KEY_FILE + " does not belong to " + TlsCredentials.CERTIFICATE_FILE);
    }
  }
}
