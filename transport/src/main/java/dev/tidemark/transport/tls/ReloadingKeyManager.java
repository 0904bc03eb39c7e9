package dev.tidemark.transport.tls;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Presents the current certificate. An alias names one generation of the files, so that a reload
 * during a handshake cannot pair a new key with an old certificate.
 */
final class ReloadingKeyManager extends X509ExtendedKeyManager {
  private record Generation(String alias, TlsMaterial material) {}

  private final Supplier<TlsMaterial> source;
  private Generation current;
  private Generation previous;

  ReloadingKeyManager(Supplier<TlsMaterial> source) {
    this.source = source;
    current = new Generation(UUID.randomUUID().toString(), source.get());
    previous = current;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return findMaterial(alias).chain().clone();
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return findMaterial(alias).key();
  }

  @Override
  public @Nullable String chooseEngineClientAlias(
      String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return chooseAlias(keyTypes);
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal[] issuers, SSLEngine engine) {
    return chooseAlias(keyType);
  }

  @Override
  public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return chooseAlias(keyTypes);
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return chooseAlias(keyType);
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return Stream.ofNullable(chooseAlias(keyType)).toArray(String[]::new);
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return getClientAliases(keyType, issuers);
  }

  private @Nullable String chooseAlias(String... keyTypes) {
    TlsMaterial material = source.get();
    return Arrays.asList(keyTypes).contains(material.key().getAlgorithm())
        ? registerMaterial(material)
        : null;
  }

  private synchronized String registerMaterial(TlsMaterial material) {
    if (!material.equals(current.material())) {
      previous = current;
      current = new Generation(UUID.randomUUID().toString(), material);
    }
    return current.alias();
  }

  private synchronized TlsMaterial findMaterial(String alias) {
    return (previous.alias().equals(alias) ? previous : current).material();
  }
}
