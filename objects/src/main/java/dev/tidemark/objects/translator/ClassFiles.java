package dev.tidemark.objects.translator;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Optional;

/** Reads the code of the application's methods. */
final class ClassFiles {
  /** Without debug information, every label is the target of a jump or an exception handler. */
  private static final ClassFile PARSER =
      ClassFile.of(
          ClassFile.DebugElementsOption.DROP_DEBUG, ClassFile.LineNumbersOption.DROP_LINE_NUMBERS);

  private ClassFiles() {}

  /**
   * Returns the instructions, labels and exception handlers of a method. Returns empty if {@code
   * type} does not implement it, or if its class loader does not provide the class file.
   */
  static Optional<List<CodeElement>> findCode(
      Class<?> type, String name, MethodTypeDesc signature) {
    String resourceName = "/" + type.getName().replace('.', '/') + ".class";
    try (InputStream input = type.getResourceAsStream(resourceName)) {
      if (input == null) {
        return Optional.empty();
      }
      return PARSER.parse(input.readAllBytes()).methods().stream()
          .filter(method -> method.methodName().equalsString(name))
          .filter(method -> method.methodTypeSymbol().equals(signature))
          .findFirst()
          .flatMap(MethodModel::code)
          .map(code -> code.elementStream().filter(ClassFiles::affectsExecution).toList());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + resourceName, e);
    }
  }

  private static boolean affectsExecution(CodeElement element) {
    return element instanceof Instruction
        || element instanceof LabelTarget
        || element instanceof ExceptionCatch;
  }
}
